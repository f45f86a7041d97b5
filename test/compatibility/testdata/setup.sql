CREATE USER clerk PASSWORD 'till';
CREATE TABLE products (
    sku bigserial PRIMARY KEY, name text UNIQUE, price numeric(10,2) CHECK (price > 0),
    tags text[], details jsonb, added timestamptz, token uuid, weight float8, warranty interval
) WITH (locality = 'global');
CREATE TABLE stock (region text, sku bigint REFERENCES products, available int, PRIMARY KEY (region, sku))
    WITH (locality = 'regional_by_row', region_column = 'region');
CREATE TABLE notes (body text) WITH (home_region = 'us-west');
CREATE INDEX ON products (price DESC, added);
CREATE VIEW totals AS SELECT name, sum(available) AS units FROM products JOIN stock USING (sku) GROUP BY name;
GRANT SELECT ON totals TO clerk;
INSERT INTO products VALUES
    (DEFAULT, 'café', 12.50, '{a,NULL}', '{"b": [1]}', '2024-02-29 12:00+00', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 0.25, '1 year');
INSERT INTO stock VALUES ('us-east', 1, 10), ('us-west', 1, 20);
INSERT INTO notes VALUES ('stored'), ('deleted');

-- Fixtures have these objects from 0.4.0 on.
CREATE EXTENSION pg_trgm;
CREATE DOMAIN rating AS int CHECK (VALUE BETWEEN 1 AND 5);
CREATE TYPE author AS (name text, city text);
CREATE TABLE reviews (id int PRIMARY KEY, stars rating, writer author, body text, terms tsvector, details jsonb);
CREATE INDEX ON reviews USING gin (terms);
CREATE INDEX ON reviews USING gin (body gin_trgm_ops);
CREATE INDEX ON reviews USING gin (details);
CREATE FUNCTION set_terms() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN NEW.terms := to_tsvector('english', NEW.body); RETURN NEW; END $$;
CREATE TRIGGER set_terms BEFORE INSERT OR UPDATE ON reviews FOR EACH ROW EXECUTE FUNCTION set_terms();
CREATE FUNCTION count_reviews(min_stars int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM reviews WHERE stars >= min_stars';
INSERT INTO reviews (id, stars, writer, body, details) VALUES (1, 4, ('Ada', 'Leeds'), 'Sturdy handles', '{"verified": true}');
CREATE TABLE visits (day int PRIMARY KEY) PARTITION BY RANGE (day);
CREATE TABLE early_visits PARTITION OF visits FOR VALUES FROM (0) TO (10);
CREATE TABLE other_visits PARTITION OF visits DEFAULT;
INSERT INTO visits VALUES (3), (30);
CREATE TABLE carts (id int PRIMARY KEY, updated_at timestamptz) WITH (ttl_column = 'updated_at', ttl = '30 days');
INSERT INTO carts VALUES (1, now());
CREATE PUBLICATION catalog FOR TABLE products;

-- Fixtures have these objects from 0.5.0 on. version6_test.go adds what needs a transaction of its own.
CREATE UNLOGGED TABLE sessions (id int PRIMARY KEY);
INSERT INTO sessions VALUES (1);
CREATE TYPE mood AS ENUM ('calm');
CREATE VIEW mood_type AS SELECT 'mood'::regtype AS type;
CREATE FUNCTION initcap(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE events (day date PRIMARY KEY) PARTITION BY RANGE (day) WITH (ttl_column = 'day', ttl = '200 years');
CREATE TABLE inheriting_events PARTITION OF events FOR VALUES FROM ('1950-01-01') TO ('1960-01-01');
CREATE TABLE overriding_events PARTITION OF events DEFAULT WITH (ttl_column = 'day', ttl = '100 years');
ALTER TABLE events SET (ttl = '100 years');
INSERT INTO events VALUES ('1955-01-01'), ('1965-01-01');
CREATE TABLE receipts (day date) WITH (ttl_column = 'day', ttl = '1 day');
CREATE TABLE tickets (id int PRIMARY KEY, state text);
INSERT INTO tickets SELECT id, 'new' FROM generate_series(1, 20) id;
CREATE TABLE orders (id int PRIMARY KEY, region text) WITH (locality = 'regional_by_row', region_column = 'region');
CREATE TABLE order_lines (order_id int PRIMARY KEY REFERENCES orders, region text)
    WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'order_id');
