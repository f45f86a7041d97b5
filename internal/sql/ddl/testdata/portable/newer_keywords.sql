CREATE TABLE audit (id int PRIMARY KEY, system_user text DEFAULT 'system_user' CHECK (SYSTEM_USER <> ''))
--> CREATE TABLE
INSERT INTO audit (id, system_user) VALUES (1, 'x'), (2, DEFAULT)
--> INSERT 0 2
CREATE VIEW system_user AS SELECT system_user FROM audit system_user
--> CREATE VIEW
SELECT "system_user", system_user.system_user FROM system_user ORDER BY system_user
--> system_user | system_user
--> x | x
