{% snapshot customer_history %}
{{ config(unique_key='customer', strategy='check', check_cols=['order_count']) }}
select customer, order_count from {{ ref('customers') }}
{% endsnapshot %}
