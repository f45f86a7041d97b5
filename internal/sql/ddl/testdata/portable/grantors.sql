CREATE ROLE manager
--> CREATE ROLE
CREATE ROLE guest
--> CREATE ROLE
CREATE TABLE notes (id int)
--> CREATE TABLE
GRANT SELECT ON notes TO manager WITH GRANT OPTION
--> GRANT
SET ROLE manager
--> SET
GRANT SELECT ON notes TO guest
--> GRANT
RESET ROLE
--> RESET
SELECT relacl::text LIKE '%,guest=r/manager}' FROM pg_class WHERE relname = 'notes'
--> t
SELECT grantor FROM information_schema.table_privileges WHERE grantee = 'guest'
--> manager
