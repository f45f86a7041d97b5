-- NULL resets a setting, and a NULL is_local is false.
SELECT set_config('app.tenant', 'first', NULL)
--> first
SHOW app.tenant
--> first
--> SHOW
BEGIN
--> BEGIN
SELECT set_config('App.Tenant', NULL, true) = ''
--> t
COMMIT
--> COMMIT
SHOW app.tenant
--> first
--> SHOW
SELECT set_config('app.tenant', NULL, false) = '', current_setting('app.tenant') = ''
--> t | t
SELECT set_config(NULL, 'x', false)
--> ERROR 22004: SET requires parameter name
CREATE ROLE clerk
--> CREATE ROLE
SET ROLE clerk
--> SET
SELECT set_config('role', NULL, false), current_user = session_user
--> none | t

-- Stable functions see the changes of their own statement. Literals and uncorrelated subqueries do not.
SET app.total = 0
--> SET
SELECT set_config('app.total', (current_setting('app.total')::int + g)::text, false), (SELECT current_setting('app.total')) FROM generate_series(1, 4) g
--> 1 | 1
--> 3 | 1
--> 6 | 1
--> 10 | 1
SELECT set_config('DateStyle', style, true), '01/02/2024'::text::date, '01/02/2024'::date FROM unnest(ARRAY['ISO, DMY', 'ISO, MDY']) style
--> ISO, DMY | 2024-02-01 | 2024-01-02
--> ISO, MDY | 2024-01-02 | 2024-01-02

-- A custom setting stays defined when its value is undone.
SELECT current_setting('app.local', true) IS NULL
--> t
SELECT set_config('app.local', 'x', true)
--> x
SELECT current_setting('app.local') = ''
--> t
BEGIN
--> BEGIN
SAVEPOINT before_change
--> SAVEPOINT
SET app.undone = 1
--> SET
ROLLBACK TO before_change
--> ROLLBACK
SELECT current_setting('app.undone') = ''
--> t
ROLLBACK
--> ROLLBACK
DISCARD ALL
--> DISCARD ALL
SELECT current_setting('app.undone') = '', current_setting('app.total') = ''
--> t | t

-- A list that is long enough to be hashed follows the setting too.
SET app.item = 0
--> SET
SELECT set_config('app.item', id::text, true), id IN (current_setting('app.item')::int, 11, 12, 13, 14, 15, 16, 17, 18) FROM generate_series(1, 2) id
--> 1 | t
--> 2 | t

-- Spaces do not change the unit.
SET lock_timeout = ' 100 '
--> SET
SHOW lock_timeout
--> 100ms
--> SHOW

-- RESET ALL also resets a value that SET LOCAL hides.
SET app.shop = '1'
--> SET
BEGIN
--> BEGIN
SET LOCAL app.shop = ''
--> SET
SET LOCAL lock_timeout = 0
--> SET
RESET ALL
--> RESET
COMMIT
--> COMMIT
SELECT current_setting('app.shop') = '', current_setting('lock_timeout')
--> t | 0

CREATE ROLE first_role
--> CREATE ROLE
CREATE ROLE second_role
--> CREATE ROLE
SET ROLE first_role
--> SET
SET SESSION AUTHORIZATION second_role
--> SET
SELECT current_setting('role'), current_user
--> none | second_role
