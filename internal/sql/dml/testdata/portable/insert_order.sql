CREATE SEQUENCE s
--> CREATE SEQUENCE
CREATE TABLE comments (version int DEFAULT nextval('s'), thread_id int, id int PRIMARY KEY)
--> CREATE TABLE
INSERT INTO comments (id, thread_id) SELECT nextval('s'), currval('s') FROM generate_series(1, 2)
--> INSERT 0 2
INSERT INTO comments (id, thread_id) VALUES (nextval('s'), currval('s')), (nextval('s'), currval('s'))
--> INSERT 0 2
INSERT INTO comments (id, thread_id) VALUES (nextval('s'), currval('s'))
--> INSERT 0 1
INSERT INTO comments (id, version, thread_id) VALUES (nextval('s'), DEFAULT, currval('s')), (nextval('s'), 0, currval('s'))
--> INSERT 0 2
SELECT * FROM comments ORDER BY id
--> 2 | 1 | 1
--> 4 | 3 | 3
--> 6 | 5 | 5
--> 8 | 7 | 7
--> 9 | 9 | 10
--> 12 | 12 | 11
--> 0 | 13 | 13
