-- A change is refused if an unquoted body would use another column, or a parameter, instead.
CREATE TABLE carts (id int, total int, note text)
--> CREATE TABLE
INSERT INTO carts VALUES (1, 7), (2, 7), (3, 7)
--> INSERT 0 3
CREATE PROCEDURE delete_cart(id int) BEGIN ATOMIC DELETE FROM carts WHERE id = delete_cart.id; END
--> CREATE PROCEDURE
ALTER TABLE carts RENAME id TO cart_id
--> ERROR 2BP01: cannot alter table carts because function delete_cart(integer) depends on it
ALTER TABLE carts DROP id
--> ERROR 2BP01: cannot alter table carts because function delete_cart(integer) depends on it
ALTER TABLE carts DROP id, ADD id int
--> ERROR 2BP01: cannot alter table carts because function delete_cart(integer) depends on it
CALL delete_cart(1)
--> CALL
SELECT count(*) FROM carts
--> 2
CREATE FUNCTION get_half() RETURNS numeric BEGIN ATOMIC SELECT total / 2 FROM carts; END
--> CREATE FUNCTION
ALTER TABLE carts ALTER total TYPE numeric
--> ERROR 2BP01: cannot alter table carts because function get_half() depends on it
ALTER TABLE carts ALTER note TYPE varchar(9)
--> ALTER TABLE
ALTER TABLE carts RENAME note TO remark
--> ALTER TABLE
ALTER TABLE carts DROP id CASCADE
--> ALTER TABLE
CREATE TABLE events (a int, b int, c int)
--> CREATE TABLE
CREATE PROCEDURE add_event() BEGIN ATOMIC INSERT INTO events VALUES (1); END
--> CREATE PROCEDURE
CREATE PROCEDURE copy_event() BEGIN ATOMIC INSERT INTO events SELECT 1, 2; END
--> CREATE PROCEDURE
ALTER TABLE events DROP b
--> ERROR 2BP01: cannot alter table events because function copy_event() depends on it
DROP PROCEDURE copy_event
--> DROP PROCEDURE
ALTER TABLE events DROP a
--> ERROR 2BP01: cannot alter table events because function add_event() depends on it
ALTER TABLE events DROP b
--> ALTER TABLE

-- A body that returns the rows of a table follows its new columns.
CREATE FUNCTION list_events(d int) RETURNS SETOF events BEGIN ATOMIC SELECT * FROM events WHERE a = d; END
--> CREATE FUNCTION
CALL add_event()
--> CALL
ALTER TABLE events ADD d int DEFAULT 4
--> ALTER TABLE
SELECT * FROM list_events(1)
--> 1 | NULL | 4

-- A label may be used without the name of its type.
CREATE TYPE phase AS ENUM ('new', 'paid')
--> CREATE TYPE
CREATE TABLE invoices (x phase)
--> CREATE TABLE
CREATE FUNCTION count_new() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM invoices WHERE x = 'new'; END
--> CREATE FUNCTION
ALTER TYPE phase RENAME VALUE 'new' TO 'open'
--> ERROR 2BP01: cannot alter type phase because function count_new() depends on it
CREATE FUNCTION get_last() RETURNS phase LANGUAGE sql AS 'SELECT enum_last(NULL::phase)'
--> CREATE FUNCTION
CREATE VIEW is_paid AS SELECT get_last() = 'paid'
--> CREATE VIEW
ALTER TYPE phase RENAME VALUE 'paid' TO 'closed'
--> ERROR 0A000: renaming the label "paid", which view is_paid may use without a cast, is not supported
DROP VIEW is_paid
--> DROP VIEW
ALTER TYPE phase RENAME VALUE 'paid' TO 'closed'
--> ALTER TYPE

-- A field of a function's result must not capture the name of a whole row.
CREATE TYPE point_type AS (a int)
--> CREATE TYPE
CREATE FUNCTION list_points() RETURNS SETOF point_type LANGUAGE sql AS 'SELECT (NULL::point_type).*'
--> CREATE FUNCTION
CREATE VIEW points AS SELECT to_json(x) FROM (VALUES (1)) x, list_points()
--> CREATE VIEW
ALTER TYPE point_type ADD ATTRIBUTE x int
--> ERROR 0A000: the field name "x" in type "point_type", which view "points" expands, is not supported
ALTER TYPE point_type RENAME ATTRIBUTE a TO x
--> ERROR 0A000: the field name "x" in type "point_type", which view "points" expands, is not supported

-- No name identifies a column whose alias is repeated.
CREATE TABLE pairs (b int, c int)
--> CREATE TABLE
CREATE FUNCTION format_pairs() RETURNS text BEGIN ATOMIC SELECT ROW((p).*)::text FROM pairs p (c); END
--> CREATE FUNCTION
ALTER TABLE pairs ADD d int
--> ERROR 2BP01: cannot alter table pairs because function format_pairs() depends on it
