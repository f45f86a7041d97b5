-- Each transaction has its changes in the order in which regionsql sends them.
INSERT INTO items VALUES (1, 'it''s', 1.50, 'happy', '{a,"b c"}', '{"x": [1]}', '\x00ff', true, '2020-01-02 03:04:05+00'),
  (2, 'plain', NULL, NULL, NULL, NULL, NULL, NULL, NULL);
UPDATE items SET price = price + 1 WHERE id = 1;
INSERT INTO events VALUES ('click', 0.5);
UPDATE events SET weight = NULL;
DELETE FROM events;
INSERT INTO accounts VALUES (1, 'a@x', 'hidden', 10), (2, 'private', 'hidden', 20);
UPDATE accounts SET balance = balance - 1 WHERE id = 1;
UPDATE accounts SET email = 'b@x' WHERE id = 1;
UPDATE accounts SET email = 'c@x' WHERE id = 2;
UPDATE accounts SET email = 'private' WHERE id = 1;
BEGIN;
DELETE FROM items WHERE id = 2;
SAVEPOINT attempt;
UPDATE items SET name = 'rolled back' WHERE id = 1;
ROLLBACK TO attempt;
UPDATE items SET is_new = false WHERE id = 1;
INSERT INTO events VALUES ('commit', 1);
COMMIT;
ALTER TABLE items ADD note text DEFAULT 'none';
UPDATE items SET mood = 'sad';
TRUNCATE events, accounts RESTART IDENTITY;
INSERT INTO events VALUES ('end', 2);
