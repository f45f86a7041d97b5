#!/usr/bin/python3
"""An indexed function with a quoted body blocks the changes of an overload of its callee that differs only in a type.

With CONTROL=1 the body is not quoted."""

import sys

sys.dont_write_bytecode = True
import psycopg
from cluster_support import IS_CONTROL, run_reproduction


def check_refusal(cluster):
    connection = cluster.connect("us-east")
    body = "RETURN clean($1)" if IS_CONTROL else "AS 'SELECT clean($1)'"
    connection.execute(f"""CREATE FUNCTION clean(text) RETURNS text IMMUTABLE RETURN lower($1);
        CREATE FUNCTION clean(jsonb) RETURNS int RETURN 1;
        CREATE FUNCTION normalize_email(text) RETURNS text IMMUTABLE LANGUAGE sql {body};
        CREATE TABLE users (id int PRIMARY KEY, email text);
        CREATE INDEX ON users (normalize_email(email));
        INSERT INTO users VALUES (1, 'Ann')""")
    try:
        connection.execute("DROP FUNCTION clean(jsonb)")
    except psycopg.errors.DependentObjectsStillExist as error:
        print(f"expected DROP FUNCTION, got {error}")
        return True
    return False


run_reproduction(check_refusal)
