SET TIME ZONE INTERVAL '-8' HOUR
--> SET
SELECT '2024-01-01 00:00'::timestamptz AT TIME ZONE 'UTC'
--> 2024-01-01 08:00:00
SET TIME ZONE INTERVAL '5:30' HOUR
--> SET
SELECT extract(timezone FROM now())
--> 18000
SET TIME ZONE INTERVAL '5:30' HOUR TO MINUTE
--> SET
SELECT extract(timezone FROM now())
--> 19800
SET TIME ZONE INTERVAL(0) '-3:00'
--> SET
SELECT extract(timezone FROM now())
--> -10800
SET TIME ZONE INTERVAL '1 day'
--> ERROR 22023: invalid value for parameter "TimeZone": "INTERVAL '1 day'"
