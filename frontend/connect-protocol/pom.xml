<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lineal</groupId>
    <artifactId>lineal</artifactId>
    <version>0.4.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>lineal-connect-protocol</artifactId>
  <description>The messages of Spark Connect, generated from the definitions in Spark's client</description>

  <properties>
    <protobuf.version>4.36.2</protobuf.version>
    <protoc.classifier>linux-x86_64</protoc.classifier>
    <protoc.path>${project.build.directory}/protoc/protoc-${protobuf.version}-${protoc.classifier}.exe</protoc.path>
    <spark.version>4.3.0</spark.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-javalite</artifactId>
      <version>${protobuf.version}</version>
    </dependency>
  </dependencies>

  <build>
    <!-- Every build shares these classes, also the checked one, which has its own directory elsewhere. -->
    <directory>${project.basedir}/target</directory>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <id>unpack-definitions</id>
            <phase>initialize</phase>
            <goals>
              <goal>unpack</goal>
            </goals>
            <configuration>
              <artifactItems>
                <artifactItem>
                  <groupId>org.apache.spark</groupId>
                  <artifactId>spark-connect-client-jvm_2.13</artifactId>
                  <version>${spark.version}</version>
                </artifactItem>
              </artifactItems>
              <includes>spark/connect/*.proto,google/rpc/status.proto,google/rpc/error_details.proto,google/protobuf/*.proto</includes>
              <excludes>**/example_plugins.proto</excludes>
              <outputDirectory>${project.build.directory}/definitions</outputDirectory>
            </configuration>
          </execution>
          <execution>
            <id>copy-protoc</id>
            <phase>initialize</phase>
            <goals>
              <goal>copy</goal>
            </goals>
            <configuration>
              <artifactItems>
                <artifactItem>
                  <groupId>com.google.protobuf</groupId>
                  <artifactId>protoc</artifactId>
                  <version>${protobuf.version}</version>
                  <type>exe</type>
                  <classifier>${protoc.classifier}</classifier>
                </artifactItem>
              </artifactItems>
              <outputDirectory>${project.build.directory}/protoc</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <id>generate-messages</id>
            <phase>generate-sources</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <!-- The lite form compiles in half the time, to half the size. The stamp names its inputs. -->
              <target>
                <property name="stamp" value="${project.build.directory}/generated-${spark.version}-${protobuf.version}"/>
                <exec executable="sh" dir="${project.build.directory}/definitions" failonerror="true">
                  <arg value="-ec"/>
                  <arg value='test -f "$1" &amp;&amp; exit; rm -rf "$3"; mkdir -p "$3"; chmod +x "$2"; "$2" --java_out=lite:../generated-sources/messages spark/connect/*.proto google/rpc/*.proto; touch "$1"'/>
                  <arg value="generate-messages"/>
                  <arg value="${stamp}"/>
                  <arg value="${protoc.path}"/>
                  <arg value="${project.build.directory}/generated-sources/messages"/>
                </exec>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-compile</id>
            <configuration combine.self="override">
              <compileSourceRoots>
                <root>${project.build.directory}/generated-sources/messages</root>
              </compileSourceRoots>
              <annotationProcessorPaths combine.self="override"/>
              <proc>none</proc>
              <showWarnings>false</showWarnings>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>arm</id>
      <activation>
        <os>
          <arch>aarch64</arch>
        </os>
      </activation>
      <properties>
        <protoc.classifier>linux-aarch_64</protoc.classifier>
      </properties>
    </profile>
  </profiles>
</project>
