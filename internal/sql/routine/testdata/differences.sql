-- 0A000 is catchable.
DO $$ BEGIN CREATE PUBLICATION p; EXCEPTION WHEN feature_not_supported THEN RAISE NOTICE 'caught'; END $$
--> NOTICE: caught
--> DO
-- No handler catches a timeout.
SET statement_timeout = '50ms'
--> SET
DO $$ BEGIN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN query_canceled THEN NULL; END; END LOOP; END $$
--> ERROR 57014: canceling statement due to statement timeout
