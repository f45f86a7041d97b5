CREATE TYPE mood AS ENUM ('sad', 'happy');
CREATE DOMAIN positive AS numeric(8, 2) CHECK (VALUE > 0);
CREATE TABLE items (
  id int PRIMARY KEY, name varchar(20) NOT NULL UNIQUE, price positive, mood mood, tags text[], details jsonb, data bytea,
  is_new bool, added_at timestamptz, doubled int GENERATED ALWAYS AS (id * 2) STORED);
CREATE TABLE events (kind text, weight float8);
ALTER TABLE events REPLICA IDENTITY FULL;
CREATE TABLE accounts (id int PRIMARY KEY, email text NOT NULL UNIQUE, secret text, balance bigint);
ALTER TABLE accounts REPLICA IDENTITY USING INDEX accounts_email_key;
