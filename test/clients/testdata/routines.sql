-- Functions, triggers and partitions, for a dump.
CREATE SCHEMA audit;
CREATE TABLE audit.changes (id serial PRIMARY KEY, note text);
CREATE FUNCTION audit.add_note(note text, prefix text DEFAULT '') RETURNS int LANGUAGE sql SECURITY DEFINER SET search_path = audit
  AS 'INSERT INTO changes (note) VALUES (prefix || note) RETURNING id';
CREATE FUNCTION is_large(amount int) RETURNS bool IMMUTABLE RETURN amount > 100;
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM audit.add_note(concat_ws(' ', TG_NAME, TG_TABLE_NAME, NEW.id), prefix => coalesce(TG_ARGV[0], '')); RETURN NEW; END $$;
CREATE PROCEDURE clear_changes(INOUT remaining int) LANGUAGE plpgsql AS 'BEGIN DELETE FROM audit.changes; remaining := 0; END';
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE payments (id int, day date, customer int REFERENCES customers, amount int CHECK (amount > 0), PRIMARY KEY (id, day))
  PARTITION BY RANGE (day);
CREATE TABLE payments_2024 PARTITION OF payments FOR VALUES FROM ('2024-01-01') TO ('2025-01-01') PARTITION BY LIST (id);
CREATE TABLE first_payments PARTITION OF payments_2024 FOR VALUES IN (1, 2);
CREATE TABLE other_payments PARTITION OF payments DEFAULT;
CREATE INDEX ON payments (customer) WHERE is_large(amount);
CREATE TRIGGER large AFTER INSERT OR UPDATE OF amount ON payments FOR EACH ROW WHEN (is_large(NEW.amount)) EXECUTE FUNCTION record_change('it''s ');
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON customers DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_change();
CREATE TRIGGER unused AFTER UPDATE ON customers REFERENCING NEW TABLE AS changed EXECUTE FUNCTION record_change();
ALTER TABLE customers DISABLE TRIGGER unused;
COMMENT ON TRIGGER late ON customers IS 'Runs at the commit';
REVOKE ALL ON PROCEDURE clear_changes FROM PUBLIC;
INSERT INTO customers VALUES (1);
COPY payments FROM STDIN;
1	2024-05-01	1	500
3	2020-05-01	1	5
\.
CREATE PROCEDURE add_customer(customer int) BEGIN ATOMIC INSERT INTO customers VALUES (customer) ON CONFLICT (id) DO NOTHING; END;
CREATE PROCEDURE keep_customer(customer int) BEGIN ATOMIC INSERT INTO customers VALUES (customer) ON CONFLICT ON CONSTRAINT customers_pkey DO NOTHING; END;
CREATE TABLE notes (id int PRIMARY KEY, body text);
CREATE FUNCTION list_notes() RETURNS SETOF text BEGIN ATOMIC SELECT body FROM notes GROUP BY id; END;
