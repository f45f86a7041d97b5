CREATE TABLE parent (id bigint PRIMARY KEY, code text UNIQUE $LOCALITY;
--> CREATE TABLE
CREATE TABLE plain (id int PRIMARY KEY, p int REFERENCES parent $LOCALITY;
--> CREATE TABLE
CREATE TABLE cascading (id int PRIMARY KEY, p int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE $LOCALITY;
--> CREATE TABLE
CREATE INDEX ON cascading (p);
--> CREATE INDEX
CREATE TABLE grandchild (id int PRIMARY KEY REFERENCES cascading ON DELETE CASCADE $LOCALITY;
--> CREATE TABLE
CREATE TABLE nulling (id int PRIMARY KEY, code varchar(3) DEFAULT 'a' REFERENCES parent (code) ON DELETE SET NULL ON UPDATE SET DEFAULT $LOCALITY;
--> CREATE TABLE
CREATE TABLE strict (id int PRIMARY KEY, p int REFERENCES parent ON DELETE RESTRICT);
--> CREATE TABLE
INSERT INTO parent VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd'), (5, 'e');
--> INSERT 0 5
INSERT INTO plain VALUES (1, 1), (2, 1), (3, NULL);
--> INSERT 0 3
INSERT INTO plain VALUES (4, 9);
--> ERROR 23503: insert or update on table "plain" violates foreign key constraint "plain_p_fkey"
--> Key (p)=(9) is not present in table "parent".
UPDATE plain SET p = 9 WHERE id = 1;
--> ERROR 23503: insert or update on table "plain" violates foreign key constraint "plain_p_fkey"
--> Key (p)=(9) is not present in table "parent".
DELETE FROM parent WHERE id = 1;
--> ERROR 23503: update or delete on table "parent" violates foreign key constraint "plain_p_fkey" on table "plain"
--> Key (id)=(1) is still referenced from table "plain".
UPDATE parent SET id = 9 WHERE id = 1;
--> ERROR 23503: update or delete on table "parent" violates foreign key constraint "plain_p_fkey" on table "plain"
--> Key (id)=(1) is still referenced from table "plain".
UPDATE parent SET id = id;
--> UPDATE 5
WITH removed AS (DELETE FROM parent WHERE id = 1 RETURNING id, code) INSERT INTO parent SELECT * FROM removed;
--> INSERT 0 1
INSERT INTO cascading VALUES (1, 2), (2, 2), (3, 3);
--> INSERT 0 3
INSERT INTO grandchild VALUES (1), (3);
--> INSERT 0 2
UPDATE parent SET id = 22 WHERE id = 2;
--> UPDATE 1
UPDATE parent SET id = 5000000000 WHERE id = 22;
--> ERROR 22003: integer out of range
SELECT id, p FROM cascading ORDER BY id;
--> 1 | 22
--> 2 | 22
--> 3 | 3
INSERT INTO nulling VALUES (1, 'b'), (2, 'd');
--> INSERT 0 2
DELETE FROM parent WHERE id = 22;
--> DELETE 1
UPDATE parent SET code = 'x' WHERE code = 'd';
--> UPDATE 1
UPDATE parent SET code = 'y' WHERE code = 'a';
--> ERROR 23503: update or delete on table "parent" violates foreign key constraint "nulling_code_fkey" on table "nulling"
--> Key (code)=(a) is still referenced from table "nulling".
SELECT id, p FROM cascading;
--> 3 | 3
SELECT id FROM grandchild;
--> 3
SELECT id, code FROM nulling ORDER BY id;
--> 1 | NULL
--> 2 | a
INSERT INTO strict VALUES (1, 5);
--> INSERT 0 1
DELETE FROM parent WHERE id = 5;
--> ERROR 23503: update or delete on table "parent" violates foreign key constraint "strict_p_fkey" on table "strict"
--> Key (id)=(5) is still referenced from table "strict".
WITH added AS (INSERT INTO plain VALUES (7, 7)) INSERT INTO parent VALUES (7);
--> INSERT 0 1

CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE $LOCALITY;
--> CREATE TABLE
CREATE INDEX ON tree (up);
--> CREATE INDEX
INSERT INTO tree SELECT n, nullif(n / 2, 0) FROM generate_series(20000, 1, -1) n;
--> INSERT 0 20000
DELETE FROM tree WHERE id IN (4, 5, 6, 7);
--> DELETE 4
UPDATE tree SET id = id + 10;
--> UPDATE 3
SELECT id, up FROM tree ORDER BY id;
--> 11 | NULL
--> 12 | 11
--> 13 | 11
UPDATE tree SET up = 13 WHERE id = 11;
--> UPDATE 1
DELETE FROM tree WHERE id = 13;
--> DELETE 1
SELECT count(*) FROM tree;
--> 0

CREATE TABLE pair (id int, other int, PRIMARY KEY (id, other) $LOCALITY;
--> CREATE TABLE
CREATE TABLE full_match (id int, other int, FOREIGN KEY (other, id) REFERENCES pair (other, id) MATCH FULL $LOCALITY;
--> CREATE TABLE
INSERT INTO pair VALUES (1, 2);
--> INSERT 0 1
INSERT INTO full_match VALUES (1, 2), (NULL, NULL);
--> INSERT 0 2
INSERT INTO full_match VALUES (2, 1);
--> ERROR 23503: insert or update on table "full_match" violates foreign key constraint "full_match_other_id_fkey"
--> Key (other, id)=(1, 2) is not present in table "pair".
INSERT INTO full_match VALUES (1, NULL);
--> ERROR 23503: insert or update on table "full_match" violates foreign key constraint "full_match_other_id_fkey"
--> MATCH FULL does not allow mixing of null and nonnull key values.
DELETE FROM pair;
--> ERROR 23503: update or delete on table "pair" violates foreign key constraint "full_match_other_id_fkey" on table "full_match"
--> Key (other, id)=(2, 1) is still referenced from table "full_match".
CREATE TABLE forest (id int PRIMARY KEY, parent int REFERENCES forest ON UPDATE CASCADE, peer int REFERENCES forest);
--> CREATE TABLE
INSERT INTO forest (id) VALUES (1), (2);
--> INSERT 0 2
UPDATE forest SET id = id + 10, parent = 1, peer = 1;
--> ERROR 23503: update or delete on table "forest" violates foreign key constraint "forest_peer_fkey" on table "forest"
--> Key (id)=(1) is still referenced from table "forest".
UPDATE forest SET id = id + 10, parent = CASE id WHEN 1 THEN 1 ELSE 7 END;
--> ERROR 23503: insert or update on table "forest" violates foreign key constraint "forest_parent_fkey"
--> Key (parent)=(7) is not present in table "forest".
UPDATE forest SET id = id + 10, parent = 1;
--> UPDATE 2
SELECT id, parent FROM forest ORDER BY id;
--> 11 | 11
--> 12 | 11
CREATE TABLE rates (rate numeric PRIMARY KEY);
--> CREATE TABLE
CREATE TABLE loans (id int PRIMARY KEY, copied numeric REFERENCES rates ON UPDATE CASCADE, cleared numeric REFERENCES rates ON UPDATE SET NULL, kept numeric REFERENCES rates, restricted numeric REFERENCES rates ON UPDATE RESTRICT $LOCALITY;
--> CREATE TABLE
INSERT INTO rates VALUES (1.0), (2.0);
--> INSERT 0 2
INSERT INTO loans VALUES (1, 1.0, 1.0, 1.0, 2.0);
--> INSERT 0 1
UPDATE rates SET rate = 1.000 WHERE rate = 1;
--> UPDATE 1
UPDATE rates SET rate = 2.0 WHERE rate = 2;
--> UPDATE 1
UPDATE rates SET rate = 2.000 WHERE rate = 2;
--> ERROR 23503: update or delete on table "rates" violates foreign key constraint "loans_restricted_fkey" on table "loans"
--> Key (rate)=(2.0) is still referenced from table "loans".
SELECT copied, cleared, kept, restricted FROM loans;
--> 1.000 | NULL | 1.0 | 2.0
