select * from {{ ref('orders') }} where day <= date '{{ var("day") }}'
