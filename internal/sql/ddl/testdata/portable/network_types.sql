CREATE TABLE logins (address inet PRIMARY KEY, network cidr UNIQUE, previous inet[]);
--> CREATE TABLE
INSERT INTO logins VALUES ('10.1.2.3', '10.1.2.3', '{::1,10/8}'), ('10.1.2.3/8', '10', NULL), ('10.0.0.9/16', '10.0/16', '{}'), ('9.255.0.0', '::/0', NULL), ('::ffff:1.2.3.4', '2001:db8::/32', NULL), ('10.0.0.1/8', NULL, NULL);
--> INSERT 0 6
SELECT * FROM logins ORDER BY address;
--> 9.255.0.0 | ::/0 | NULL
--> 10.0.0.1/8 | NULL | NULL
--> 10.1.2.3/8 | 10.0.0.0/8 | NULL
--> 10.0.0.9/16 | 10.0.0.0/16 | {}
--> 10.1.2.3 | 10.1.2.3/32 | {::1,10.0.0.0/8}
--> ::ffff:1.2.3.4 | 2001:db8::/32 | NULL
SELECT network FROM logins WHERE network > '10/8' ORDER BY network DESC;
--> 2001:db8::/32
--> ::/0
--> 10.1.2.3/32
--> 10.0.0.0/16
SELECT address FROM logins WHERE address = '10.1.2.3'::cidr OR network = '10.0.0.0/8'::inet ORDER BY 1;
--> 10.1.2.3/8
--> 10.1.2.3
SELECT address FROM logins WHERE address << '10/8' ORDER BY 1;
--> 10.0.0.9/16
--> 10.1.2.3
SELECT count(*) FROM logins WHERE network = '10.0.0.1/8'::inet;
--> 0
SELECT a.address FROM logins a JOIN logins b ON a.address = b.network;
--> 10.1.2.3
SELECT min(address), max(network), count(DISTINCT network(address)) FROM logins;
--> 9.255.0.0 | 2001:db8::/32 | 5
SELECT address::text, address || '', concat(address), to_json(logins) FROM logins WHERE address = '10.1.2.3';
--> 10.1.2.3/32 | 10.1.2.3/32 | 10.1.2.3 | {"address":"10.1.2.3","network":"10.1.2.3/32","previous":["::1","10.0.0.0/8"]}
INSERT INTO logins VALUES ('10.1.2.3/32');
--> ERROR 23505: duplicate key value violates unique constraint "logins_pkey"
--> Key (address)=(10.1.2.3) already exists.
INSERT INTO logins VALUES ('10.1.2.256');
--> ERROR 22P02: invalid input syntax for type inet: "10.1.2.256"
INSERT INTO logins VALUES ('1.1.1.1', '10.1.2.3/8');
--> ERROR 22P02: invalid cidr value: "10.1.2.3/8"
INSERT INTO logins VALUES ('1.1.1.1', '11.1.2.3/8'::inet) RETURNING network;
--> 11.0.0.0/8
--> INSERT 0 1
CREATE INDEX ON logins USING gin (previous);
--> CREATE INDEX
SELECT address FROM logins WHERE previous @> '{10.0.0.0/8}';
--> 10.1.2.3
ALTER TABLE logins ALTER network TYPE inet, ADD name text DEFAULT '1.2.3.4';
--> ALTER TABLE
ALTER TABLE logins ALTER name TYPE inet USING name::inet;
--> ERROR 42804: default for column "name" cannot be cast automatically to type inet
ALTER TABLE logins ALTER name DROP DEFAULT;
--> ALTER TABLE
ALTER TABLE logins ALTER name TYPE inet USING name::inet;
--> ALTER TABLE
SELECT name, network FROM logins WHERE address = '10.1.2.3';
--> 1.2.3.4 | 10.1.2.3
ALTER TABLE logins ALTER address TYPE text;
--> ALTER TABLE
SELECT address FROM logins ORDER BY address COLLATE "C";
--> 1.1.1.1/32
--> 10.0.0.1/8
--> 10.0.0.9/16
--> 10.1.2.3/32
--> 10.1.2.3/8
--> 9.255.0.0/32
--> ::ffff:1.2.3.4/128
CREATE TABLE blocks (address inet);
--> CREATE TABLE
INSERT INTO blocks VALUES ('10.1.2.3/8');
--> INSERT 0 1
ALTER TABLE blocks ALTER address TYPE cidr;
--> ALTER TABLE
SELECT * FROM blocks;
--> 10.0.0.0/8
SELECT quote_literal('1.2.3.4'::inet), quote_nullable(NULL::inet), format('%L', '1.2.3.4'::inet);
--> '1.2.3.4/32' | NULL | '1.2.3.4'
