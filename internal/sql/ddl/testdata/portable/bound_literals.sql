-- A partition keeps its bound when the object of a literal in it is dropped.
CREATE TABLE source (id int); CREATE SEQUENCE counter; CREATE TEMP TABLE scratch (id int);
  CREATE TABLE by_type (type regtype) PARTITION BY LIST (type); CREATE TABLE row_types PARTITION OF by_type FOR VALUES IN ('source', 'scratch');
  CREATE TABLE by_class (class regclass) PARTITION BY LIST (class); CREATE TABLE classes PARTITION OF by_class FOR VALUES IN ('source', 'counter')
--> CREATE TABLE
INSERT INTO by_type VALUES ('source'), ('scratch'); INSERT INTO by_class VALUES ('source'), ('counter')
--> INSERT 0 2
DROP TABLE source; DROP SEQUENCE counter
--> DROP TABLE
DISCARD TEMP
--> DISCARD TEMP
CREATE TABLE other_types PARTITION OF by_type DEFAULT; CREATE TABLE other_classes PARTITION OF by_class DEFAULT
--> CREATE TABLE
INSERT INTO by_type VALUES ('int'); INSERT INTO by_class VALUES ('by_class')
--> INSERT 0 1
SELECT (SELECT count(*) FROM other_types), (SELECT count(*) FROM other_classes)
--> 1 | 1
DELETE FROM by_type
--> DELETE 3
DELETE FROM by_class
--> DELETE 3
