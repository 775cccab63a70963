# Aligned exceptions
