CREATE EXTENSION pgcrypto;
--> CREATE EXTENSION
CREATE EXTENSION pgcrypto;
--> ERROR 42710: extension "pgcrypto" already exists
CREATE EXTENSION IF NOT EXISTS pgcrypto WITH SCHEMA missing;
--> CREATE EXTENSION
CREATE EXTENSION "uuid-ossp" WITH SCHEMA missing;
--> ERROR 3F000: schema "missing" does not exist
CREATE SCHEMA tools;
--> CREATE SCHEMA
CREATE EXTENSION "uuid-ossp" WITH SCHEMA tools VERSION '1.1' CASCADE;
--> CREATE EXTENSION
COMMENT ON EXTENSION pgcrypto IS 'hashes';
--> COMMENT
SELECT extname, extversion, extnamespace::regnamespace, extrelocatable, obj_description(oid, 'pg_extension') FROM pg_extension WHERE extname <> 'plpgsql' ORDER BY 1;
--> pgcrypto | 1.3 | public | t | hashes
--> uuid-ossp | 1.1 | tools | t | generate universally unique identifiers (UUIDs)
SELECT length(public.digest('a', 'sha256')), tools.uuid_generate_v5(tools.uuid_ns_dns(), 'www.example.com');
--> 32 | 2ed6657d-e927-568b-95e1-2665a8aea6a2
SELECT length(gen_random_bytes(1024)), gen_random_bytes(16) <> gen_random_bytes(16);
--> 1024 | t
SELECT gen_salt('bf') ~ '^\$2a\$06\$[./A-Za-z0-9]{22}$', left(gen_salt('BF', 10), 7), gen_salt('md5') ~ '^\$1\$[./A-Za-z0-9]{8}$';
--> t | $2a$10$ | t
SELECT crypt('secret', hash) = hash, crypt('Secret', hash) = hash FROM unnest(ARRAY[crypt('secret', gen_salt('bf', 4)), crypt('secret', gen_salt('md5'))]) hash;
--> t | f
--> t | f
SELECT crypt('é', '$2a$04$abcdefghijklmnopqrstuv'), crypt(repeat('x', 80), '$2a$04$abcdefghijklmnopqrstuv'), crypt('', '$1$abc'), crypt('secret', '$1$abcdefghij');
--> $2a$04$abcdefghijklmnopqrstuuhLs2FTTXh4aTzDmos5X8XImgHYf5TbO | $2a$04$abcdefghijklmnopqrstuubzadhGtS2zEF.gu0yd0opP6cVzb.e0i | $1$abc$Or2rbeUYTvt12aiVzMuS/. | $1$abcdefgh$cHJi5PXp/ki/ktXzqlk6I1
SELECT encode(hmac('data', 'key', 'sha1'), 'hex'), encrypt('data', 'key', 'aes'), decrypt_iv(encrypt_iv('data', 'key', 'iv', 'aes-cbc/pad:pkcs'), 'key', 'iv', 'aes');
--> 104152c5bfdca07bc633eebd46199f0255c9f49d | \x61790ee184bae20fdffdaf86aed19873 | \x64617461
SELECT tools.uuid_generate_v1()::text ~ '^.{14}1.{4}[89ab]', tools.uuid_generate_v1mc()::text ~ '^.{14}1.{10}[13579bdf]';
--> t | t
DROP SCHEMA tools;
--> ERROR 2BP01: cannot drop schema tools because other objects depend on it
DROP SCHEMA tools CASCADE;
--> DROP SCHEMA
SELECT name, default_version, installed_version, comment FROM pg_available_extensions WHERE name IN ('pgcrypto', 'uuid-ossp') ORDER BY 1;
--> pgcrypto | 1.3 | 1.3 | cryptographic functions
--> uuid-ossp | 1.1 | NULL | generate universally unique identifiers (UUIDs)
BEGIN;
--> BEGIN
DROP EXTENSION pgcrypto;
--> DROP EXTENSION
ROLLBACK;
--> ROLLBACK
DROP EXTENSION pgcrypto;
--> DROP EXTENSION
DROP EXTENSION pgcrypto;
--> ERROR 42704: extension "pgcrypto" does not exist
DROP EXTENSION IF EXISTS pgcrypto;
--> DROP EXTENSION
SELECT count(*) FROM pg_extension WHERE extname <> 'plpgsql';
--> 0
