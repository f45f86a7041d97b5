SET TIME ZONE 'UTC'
--> SET
CREATE TABLE orders (id int PRIMARY KEY, shipped_at text, placed timestamp)
--> CREATE TABLE
INSERT INTO orders VALUES (1, '1970-01-01 00:00:00', '2020-01-02 06:00'), (2, '2020-01-05 00:00:00', '2020-01-02 18:00')
--> INSERT 0 2
ALTER TABLE orders ALTER shipped_at TYPE timestamptz USING NULLIF(shipped_at, '1970-01-01 00:00:00')::timestamptz
--> ALTER TABLE
ALTER TABLE orders ALTER placed TYPE date USING CASE WHEN placed > '01/02/2020 12:00' THEN placed::date + 1 ELSE placed::date END
--> ALTER TABLE
SELECT * FROM orders ORDER BY id
--> 1 | NULL | 2020-01-02
--> 2 | 2020-01-05 00:00:00+00 | 2020-01-03
