CREATE TABLE t (k int PRIMARY KEY REFERENCES t MATCH PARTIAL)
--> ERROR 0A000: MATCH PARTIAL not yet implemented
CREATE TABLE t (k int, CHECK (k > 0) DEFERRABLE)
--> ERROR 0A000: CHECK constraints cannot be marked DEFERRABLE
CREATE TABLE t (k int PRIMARY KEY REFERENCES t ON UPDATE SET NULL (k))
--> ERROR 0A000: a column list with SET NULL is only supported for ON DELETE actions
CREATE SCHEMA IF NOT EXISTS s CREATE TABLE t ()
--> ERROR 0A000: CREATE SCHEMA IF NOT EXISTS cannot include schema elements
CREATE ROLE r UNENCRYPTED PASSWORD 'p'
--> ERROR 0A000: UNENCRYPTED PASSWORD is no longer supported
CREATE ROLE public
--> ERROR 42939: role name "public" is reserved
CREATE ROLE CURRENT_USER
--> ERROR 42939: CURRENT_USER cannot be used as a role name here
SELECT 1::float(60)
--> ERROR 22023: precision for type float must be less than 54 bits
SELECT 1::float(0)
--> ERROR 22023: precision for type float must be at least 1 bit
SELECT count(*) OVER (ROWS UNBOUNDED FOLLOWING)
--> ERROR 42P20: frame start cannot be UNBOUNDED FOLLOWING
SELECT count(*) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING)
--> ERROR 42P20: frame starting from current row cannot have preceding rows
SELECT E'\u12'
--> ERROR 22025: invalid Unicode escape
SELECT U&'\12'
--> ERROR 42601: invalid Unicode escape
SELECT 1 'not supported'
--> ERROR 42601: syntax error at or near "'not supported'"
ALTER INDEX i ALTER 0 SET STATISTICS 1
--> ERROR 22023: column number must be in range from 1 to 32767
