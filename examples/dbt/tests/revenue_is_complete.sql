select 1 where (select sum(revenue) from {{ ref('daily_revenue') }}) <> (select sum(amount) from {{ ref('known_orders') }})
