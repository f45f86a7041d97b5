CREATE TABLE tenants (id int PRIMARY KEY, name text NOT NULL, plan text NOT NULL);
CREATE TABLE categories (id int PRIMARY KEY, parent_id int, name text NOT NULL);
CREATE TABLE users (id bigint PRIMARY KEY, tenant_id int NOT NULL, email varchar(80) NOT NULL, name text NOT NULL,
  country text NOT NULL, is_staff boolean NOT NULL, created_at timestamptz NOT NULL, deleted_at timestamptz);
CREATE TABLE products (id int PRIMARY KEY, category_id int NOT NULL, sku text NOT NULL, title text NOT NULL,
  price numeric(10,2) NOT NULL, is_active boolean NOT NULL, attributes jsonb NOT NULL);
CREATE TABLE orders (id bigint PRIMARY KEY, tenant_id int NOT NULL, user_id bigint NOT NULL, status varchar(16) NOT NULL,
  total numeric(10,2) NOT NULL, coupon text, note text NOT NULL, created_at timestamptz NOT NULL, shipped_on date,
  deleted_at timestamptz);
CREATE TABLE order_items (id bigint PRIMARY KEY, order_id bigint NOT NULL, product_id int NOT NULL,
  quantity int NOT NULL, price numeric(10,2) NOT NULL);
CREATE TABLE reviews (id uuid PRIMARY KEY, product_id int NOT NULL, user_id bigint NOT NULL, rating smallint NOT NULL,
  body text NOT NULL, created_at timestamptz NOT NULL);

-- a, b and c are pseudorandom and uniform below 100,000. Their squares and cubes are skewed towards 0.
CREATE VIEW numbers AS
  SELECT n, (n * n % 1000003 * 7919 + n * 31) % 100000 AS a, (n * n % 999983 * 104729 + n * 17) % 100000 AS b,
    (n * n % 1000033 * 1299709 + n * 13) % 100000 AS c
  FROM generate_series(1::bigint, 1000000) n;

INSERT INTO tenants SELECT n, 'Tenant ' || n, CASE WHEN n % 20 = 0 THEN 'enterprise' ELSE 'standard' END
  FROM generate_series(1, 200) n;
INSERT INTO categories SELECT n, nullif(n / 8, 0), 'Category ' || n FROM generate_series(1, 300) n;
INSERT INTO users SELECT n, 1 + a * a * a / 5000000000000, 'User' || n || '@example.com', 'Name ' || left(md5(n::text), 8),
    CASE WHEN b < 60000 THEN 'US' WHEN b < 85000 THEN 'DE' WHEN b < 97000 THEN 'JP' WHEN b < 99950 THEN 'BR' ELSE 'IS' END,
    c < 50, timestamptz '2021-01-01 00:00+00' + n * interval '10 minutes',
    CASE WHEN c > 97000 THEN timestamptz '2024-06-01 00:00+00' END
  FROM numbers WHERE n <= 100000;
INSERT INTO products SELECT n, 1 + a * a / 33400000, 'SKU-' || n, 'Product ' || md5(n::text), 1 + b / 200.0, c < 90000,
    jsonb_build_object('color', (ARRAY['red', 'green', 'blue', 'black'])[1 + c % 4], 'size', c % 50)
  FROM numbers WHERE n <= 20000;
INSERT INTO orders SELECT n, 1 + a * a * a / 5000000000000, 1 + b * b * b / 10000000000,
    CASE WHEN n > 995000 AND c < 50000 THEN 'pending' WHEN c < 100 THEN 'disputed' WHEN c < 3000 THEN 'refunded'
      WHEN c < 12000 THEN 'cancelled' ELSE 'delivered' END,
    5 + (a + c) % 100000 / 100.0, CASE WHEN b % 50 = 0 THEN 'CODE' || a % 500 END, md5(n::text),
    timestamptz '2023-01-01 00:00+00' + n / 3 * interval '3 minutes',
    CASE WHEN c >= 12000 THEN date '2023-01-02' + (n / 1440 + c % 4)::int END,
    CASE WHEN a % 100 = 0 THEN timestamptz '2025-01-01 00:00+00' + n * interval '1 second' END
  FROM numbers;
INSERT INTO order_items SELECT n, 600000 + (n * 2 + 4) / 5, 1 + c * c * c / 50000000000, 1 + a % 4, 1 + b / 400.0 FROM numbers;
INSERT INTO reviews SELECT md5(n::text)::uuid, 1 + a * a * a / 50000000000, 1 + c, least(5, 1 + b / 12000),
    'Review ' || md5(a::text), timestamptz '2023-01-01 00:00+00' + n * interval '5 minutes'
  FROM numbers WHERE n <= 200000;

CREATE UNIQUE INDEX ON users (email);
CREATE INDEX ON users (lower(email));
CREATE INDEX ON users (tenant_id);
CREATE UNIQUE INDEX ON products (sku);
CREATE INDEX ON products (category_id);
CREATE INDEX ON orders (deleted_at);
CREATE INDEX ON orders (status);
CREATE INDEX ON orders (tenant_id, total);
CREATE INDEX ON orders (user_id);
CREATE INDEX ON orders (created_at);
CREATE INDEX ON orders (shipped_on);
CREATE INDEX ON order_items (order_id);
CREATE INDEX ON order_items (product_id);
CREATE INDEX ON reviews (product_id, created_at);
CREATE INDEX ON reviews (user_id);
CREATE INDEX ON reviews (created_at)
