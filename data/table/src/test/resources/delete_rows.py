"""Delete all rows of the table analytics.t in the REST catalog at the URL in the first argument."""
import sys

from pyiceberg.catalog.rest import RestCatalog

RestCatalog("test", uri=sys.argv[1]).load_table("analytics.t").delete()
