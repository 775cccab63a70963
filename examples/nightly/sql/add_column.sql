ALTER TABLE clicks ADD COLUMN utm_source STRING AFTER landing_url;
