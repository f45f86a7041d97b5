CREATE DOMAIN required AS int NOT NULL CHECK (VALUE > 0);
--> CREATE DOMAIN
CREATE TYPE pair AS (a required, b int, c required);
--> CREATE TYPE
CREATE DOMAIN ordered AS pair CHECK ((VALUE).a < (VALUE).c);
--> CREATE DOMAIN
CREATE TABLE t (id int, p pair, r required[], ps pair[], o ordered);
--> CREATE TABLE
INSERT INTO t (id, p.a, r[1], r[3]) VALUES (1, 1, 1, 3);
--> INSERT 0 1
INSERT INTO t VALUES (2);
--> INSERT 0 1
UPDATE t SET p.b = 5, r[5] = 5, ps[2].a = 1, o.a = 2;
--> UPDATE 2
UPDATE t SET p.a = NULL;
--> ERROR 23502: domain required does not allow null values
UPDATE t SET r[2] = NULL;
--> ERROR 23502: domain required does not allow null values
UPDATE t SET ps[2].c = 0;
--> ERROR 23514: value for domain required violates check constraint "required_check"
UPDATE t SET o.c = 1;
--> ERROR 23514: value for domain ordered violates check constraint "ordered_check"
SELECT * FROM t ORDER BY id;
--> 1 | (1,5,) | {1,NULL,3,NULL,5} | [2:2]={"(1,,)"} | (2,,)
--> 2 | (,5,) | [5:5]={5} | [2:2]={"(1,,)"} | (2,,)
DO $$ DECLARE p pair; r required[]; BEGIN p.a := 1; p.c := 2; r[1] := 1; r[3] := 3; RAISE NOTICE '% %', p, r; END $$;
--> NOTICE: (1,,2) {1,NULL,3}
--> DO
