-- A variable follows a change of its type that its routine makes.
CREATE TYPE contact AS (fax text, phone text)
--> CREATE TYPE
CREATE TABLE customers (id int PRIMARY KEY, details contact, others contact[] $LOCALITY
--> CREATE TABLE
DO $$ DECLARE details contact := ROW('fax number', 'phone number'); others contact[] := ARRAY[details]; BEGIN
  ALTER TYPE contact DROP ATTRIBUTE fax, ADD ATTRIBUTE email text;
  INSERT INTO customers (id, details, others) VALUES (1, details, others);
  END $$
--> DO
SELECT to_json(details), to_json(others) FROM customers
--> {"phone":"phone number","email":null} | [{"phone":"phone number","email":null}]
CREATE TYPE point_pair AS (x int, y int)
--> CREATE TYPE
CREATE FUNCTION drop_x() RETURNS point_pair LANGUAGE plpgsql AS $$ DECLARE p point_pair := ROW(1, 2); BEGIN
  ALTER TYPE point_pair DROP ATTRIBUTE x; RETURN p; END $$
--> CREATE FUNCTION
DO $$ BEGIN RAISE NOTICE '%', (drop_x()).y; END $$
--> NOTICE: 2
--> DO
CREATE TYPE size AS ENUM ('small', 'large')
--> CREATE TYPE
DO $$ DECLARE chosen size := 'large'; BEGIN
  FOR i IN 1..40 LOOP EXECUTE format('ALTER TYPE size ADD VALUE %L BEFORE ''large''', 'size' || i); END LOOP;
  RAISE NOTICE '%', chosen; END $$
--> NOTICE: large
--> DO
