models:
  - name: customers
    description: One row per customer
    columns:
      - name: customer
        description: The customer's name
        data_tests: [unique, not_null]
  - name: order_log
    columns:
      - name: order_id
        data_tests: [unique]
      - name: customer
        data_tests:
          - relationships: {arguments: {to: ref('customers'), field: customer}}
          - accepted_values: {arguments: {values: [Ada, Bo]}, config: {where: "amount < 100", store_failures: true}}
