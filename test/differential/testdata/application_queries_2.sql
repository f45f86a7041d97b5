-- django_admin_search
SELECT * FROM users WHERE upper(email::text) LIKE upper('%9999%') OR upper(name::text) LIKE upper('%9999%')
ORDER BY id DESC LIMIT 100;
-- django_count_of_distinct
SELECT count(*) FROM (SELECT DISTINCT u.id, u.email FROM users u JOIN orders o ON u.id = o.user_id
WHERE o.status = 'refunded' AND u.country = 'DE') subquery;
-- django_exclude
SELECT p.id, p.sku FROM products p WHERE p.category_id = 7 AND NOT (p.id IN (SELECT product_id FROM reviews WHERE rating = 1));
-- django_exists_annotation
SELECT u.id, EXISTS (SELECT 1 FROM orders o WHERE o.user_id = u.id AND o.status = 'cancelled' LIMIT 1) AS has_cancelled
FROM users u WHERE u.tenant_id = 3 ORDER BY u.created_at DESC LIMIT 50;
-- django_latest_subquery
SELECT u.id, (SELECT o.total FROM orders o WHERE o.user_id = u.id ORDER BY o.created_at DESC, o.id DESC LIMIT 1)
FROM users u WHERE u.country = 'IS';
-- rails_exists
SELECT 1 AS one FROM orders WHERE tenant_id = 77 AND status = 'delivered' AND deleted_at IS NULL LIMIT 1;
-- rails_missing_association
SELECT p.id FROM products p LEFT OUTER JOIN reviews r ON r.product_id = p.id WHERE r.id IS NULL;
-- rails_find_in_batches
SELECT * FROM orders WHERE status = 'cancelled' AND id > 400000 ORDER BY id LIMIT 1000;
-- rails_eager_load_ids
SELECT DISTINCT o.created_at, o.id FROM orders o LEFT OUTER JOIN order_items i ON i.order_id = o.id
WHERE i.product_id = 1 ORDER BY o.created_at DESC, o.id LIMIT 25;
-- rails_has_many_through
SELECT DISTINCT p.id, p.title FROM products p JOIN order_items i ON p.id = i.product_id
JOIN orders o ON i.order_id = o.id WHERE o.user_id = 300;
-- rails_grouped_count
SELECT count(*) AS count_all, status FROM orders WHERE tenant_id = 1 GROUP BY status;
-- prisma_relation_count
SELECT u.id, coalesce(counts.n, 0) FROM users u LEFT JOIN (SELECT user_id, count(*) AS n FROM orders WHERE 1 = 1
GROUP BY user_id) counts ON u.id = counts.user_id WHERE u.tenant_id = 9 ORDER BY u.id LIMIT 20 OFFSET 0;
-- prisma_nested_filter
SELECT o.id FROM orders o WHERE o.id IN (SELECT i.order_id FROM order_items i JOIN products p ON p.id = i.product_id
WHERE p.sku = 'SKU-15000' AND i.order_id IS NOT NULL) ORDER BY o.id DESC LIMIT 10;
-- prisma_cursor
SELECT id, created_at FROM orders WHERE created_at <= (SELECT created_at FROM orders WHERE id = 654321)
ORDER BY created_at DESC, id DESC LIMIT 21 OFFSET 1;
-- drizzle_nested_json
SELECT o.id, items.data::text FROM orders o LEFT JOIN LATERAL (SELECT coalesce(json_agg(json_build_array(i.product_id,
i.quantity) ORDER BY i.id), '[]') AS data FROM order_items i WHERE i.order_id = o.id) items ON true
WHERE o.tenant_id = 12 ORDER BY o.id DESC LIMIT 50;
-- sequelize_paged_include
SELECT page.id, i.id, p.title FROM (SELECT * FROM orders WHERE status = 'pending' ORDER BY total DESC, id LIMIT 20) page
LEFT OUTER JOIN (order_items i INNER JOIN products p ON p.id = i.product_id) ON page.id = i.order_id;
-- row_value_keyset
SELECT id, total FROM orders WHERE tenant_id = 4 AND (total, id) < (500.00, 123456) ORDER BY total DESC, id DESC LIMIT 30;
-- either_of_two_columns
SELECT id FROM orders WHERE user_id = 4321 OR tenant_id = 199 OR id = 5;
-- status_list_newest_first
SELECT id, status FROM orders WHERE status IN ('disputed', 'refunded') ORDER BY created_at DESC, id DESC LIMIT 50;
-- oldest_pending
SELECT id FROM orders WHERE status = 'pending' ORDER BY created_at, id LIMIT 10;
-- deep_offset
SELECT id, total FROM orders ORDER BY id LIMIT 20 OFFSET 300000;
-- recently_deleted
SELECT id FROM orders WHERE deleted_at IS NOT NULL AND tenant_id = 2 ORDER BY deleted_at DESC LIMIT 20;
-- catalog_facets
SELECT attributes ->> 'color', count(*), min(price), max(price) FROM products
WHERE is_active AND price BETWEEN 20 AND 200 AND category_id IN (1, 2, 3, 4, 5) GROUP BY 1;
-- sku_prefix
SELECT id, title FROM products WHERE sku LIKE 'SKU-123%' ORDER BY sku LIMIT 20;
-- top_rated_products
SELECT p.id, p.title, avg(r.rating) AS rating FROM products p JOIN reviews r ON r.product_id = p.id WHERE p.is_active
GROUP BY p.id HAVING count(*) >= 20 ORDER BY rating DESC, p.id LIMIT 20;
-- bought_together
SELECT b.product_id, count(*) AS n FROM order_items a JOIN order_items b ON a.order_id = b.order_id
AND b.product_id <> a.product_id WHERE a.product_id = 25 GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10;
-- verified_reviews
SELECT count(*) FROM reviews r WHERE r.product_id = 3 AND EXISTS (SELECT 1 FROM orders o
JOIN order_items i ON i.order_id = o.id WHERE o.user_id = r.user_id AND i.product_id = r.product_id);
-- tenant_dashboard
SELECT count(*) FILTER (WHERE status = 'pending'), count(*) FILTER (WHERE status = 'refunded'),
sum(CASE WHEN coupon IS NOT NULL THEN total ELSE 0 END) FROM orders WHERE tenant_id = 5 AND created_at >= '2024-09-01';
-- revenue_of_enterprise_tenants
SELECT t.name, sum(o.total) FROM tenants t JOIN orders o ON o.tenant_id = t.id WHERE t.plan = 'enterprise' GROUP BY t.name;
-- days_without_gaps
SELECT day::date, count(o.id) FROM generate_series(date '2024-05-01', date '2024-05-31', interval '1 day') day
LEFT JOIN orders o ON o.shipped_on = day::date GROUP BY 1 ORDER BY 1;
-- running_revenue
SELECT shipped_on, sum(sum(total)) OVER (ORDER BY shipped_on) FROM orders WHERE shipped_on IS NOT NULL
GROUP BY shipped_on ORDER BY shipped_on;
-- cohorts
WITH first_orders AS (SELECT user_id, min(created_at) AS first_at FROM orders GROUP BY user_id)
SELECT date_trunc('quarter', first_at), count(*) FROM first_orders GROUP BY 1 ORDER BY 1;
-- order_count_histogram
SELECT n, count(*) FROM (SELECT u.id, count(o.id) AS n FROM users u LEFT JOIN orders o ON o.user_id = u.id
GROUP BY u.id) counts GROUP BY n ORDER BY n LIMIT 20;
-- latest_order_of_each_tenant
SELECT DISTINCT ON (tenant_id) tenant_id, id FROM orders WHERE created_at >= '2024-10-01'
ORDER BY tenant_id, created_at DESC, id DESC;
-- above_tenant_average
SELECT count(*) FROM orders o JOIN (SELECT tenant_id, avg(total) AS average FROM orders GROUP BY tenant_id) a
USING (tenant_id) WHERE o.total > 1.9 * a.average AND o.status = 'refunded';
-- median_total
SELECT status, percentile_disc(0.5) WITHIN GROUP (ORDER BY total) FROM orders WHERE created_at >= '2024-08-01' GROUP BY 1;
-- mismatched_totals
SELECT count(*) FROM (SELECT o.id FROM orders o JOIN order_items i ON i.order_id = o.id
GROUP BY o.id HAVING sum(i.price * i.quantity) > o.total) mismatched;
-- lapsed_customers
SELECT count(*) FROM (SELECT user_id FROM orders WHERE created_at < '2023-03-01'
EXCEPT SELECT user_id FROM orders WHERE created_at >= '2024-09-01') lapsed;
-- sales_by_country_and_category
SELECT u.country, c.parent_id, sum(i.quantity) FROM order_items i JOIN orders o ON o.id = i.order_id
JOIN users u ON u.id = o.user_id JOIN products p ON p.id = i.product_id JOIN categories c ON c.id = p.category_id
WHERE o.status <> 'cancelled' AND o.created_at >= '2024-07-01' AND o.created_at < '2024-10-01' GROUP BY ROLLUP (1, 2);
-- export_of_one_month
SELECT o.id, o.created_at, o.total, u.email FROM orders o JOIN users u ON u.id = o.user_id
WHERE extract(year FROM o.created_at) = 2024 AND extract(month FROM o.created_at) = 2 ORDER BY o.id;
