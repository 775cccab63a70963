# Build from the root of a checkout: bin/package && docker build -f deploy/Dockerfile -t lineal .
FROM eclipse-temurin:25-jdk
ADD dist/lineal-*.tar.gz /opt/
# The first command creates the start-up cache, which the runtime user could not write.
RUN mv /opt/lineal-* /opt/lineal && /opt/lineal/bin/lineal --version
ENV PATH=/opt/lineal/bin:$PATH
USER 10001
EXPOSE 7400 7401 7402
ENTRYPOINT ["lineal"]
